--
-- PostgreSQL database dump
--

\restrict scVL6n1W6wb2a0cXX5bg2bM56eRAb2xyCFunhE4MNhCC0ZWNJxB1qu7oEoeQHwd

-- Dumped from database version 15.18 (Debian 15.18-0+deb12u1)
-- Dumped by pg_dump version 15.18 (Debian 15.18-0+deb12u1)

SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;

--
-- Name: sales; Type: SCHEMA; Schema: -; Owner: postgres
--

CREATE SCHEMA sales;


ALTER SCHEMA sales OWNER TO postgres;

--
-- Name: f(); Type: FUNCTION; Schema: public; Owner: postgres
--

CREATE FUNCTION public.f() RETURNS integer
    LANGUAGE plpgsql
    AS $$ begin
return 1;
end; $$;


ALTER FUNCTION public.f() OWNER TO postgres;

SET default_tablespace = '';

SET default_table_access_method = heap;

--
-- Name: Import Notes; Type: TABLE; Schema: public; Owner: postgres
--

CREATE TABLE public."Import Notes" (
    order_id integer,
    "Text" text
);


ALTER TABLE public."Import Notes" OWNER TO postgres;

--
-- Name: import_orders; Type: TABLE; Schema: sales; Owner: postgres
--

CREATE TABLE sales.import_orders (
    customer text COLLATE pg_catalog."C",
    order_id integer NOT NULL,
    updated_at timestamp(3) with time zone DEFAULT now(),
    placed_on date NOT NULL,
    status character varying(9) DEFAULT 'new;'::character varying,
    total numeric(9,2),
    details jsonb,
    CONSTRAINT import_orders_total_check CHECK ((total >= (0)::numeric))
);


ALTER TABLE sales.import_orders OWNER TO postgres;

--
-- Name: import_totals; Type: VIEW; Schema: public; Owner: postgres
--

CREATE VIEW public.import_totals AS
 SELECT count(*) AS count,
    sum(import_orders.total) AS sum
   FROM sales.import_orders;


ALTER TABLE public.import_totals OWNER TO postgres;

--
-- Name: import_orders_order_id_seq; Type: SEQUENCE; Schema: sales; Owner: postgres
--

CREATE SEQUENCE sales.import_orders_order_id_seq
    AS integer
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;


ALTER TABLE sales.import_orders_order_id_seq OWNER TO postgres;

--
-- Name: import_orders_order_id_seq; Type: SEQUENCE OWNED BY; Schema: sales; Owner: postgres
--

ALTER SEQUENCE sales.import_orders_order_id_seq OWNED BY sales.import_orders.order_id;


--
-- Name: import_orders order_id; Type: DEFAULT; Schema: sales; Owner: postgres
--

ALTER TABLE ONLY sales.import_orders ALTER COLUMN order_id SET DEFAULT nextval('sales.import_orders_order_id_seq'::regclass);


--
-- Data for Name: Import Notes; Type: TABLE DATA; Schema: public; Owner: postgres
--

COPY public."Import Notes" (order_id, "Text") FROM stdin;
1	a;\nb
\.


--
-- Data for Name: import_orders; Type: TABLE DATA; Schema: sales; Owner: postgres
--

COPY sales.import_orders (customer, order_id, updated_at, placed_on, status, total, details) FROM stdin;
a	1	2026-01-01 00:00:00+00	2026-01-01	new;	10.00	{"a": 1}
\N	2	\N	2026-01-02	new;	2.50	\N
\.


--
-- Name: import_orders_order_id_seq; Type: SEQUENCE SET; Schema: sales; Owner: postgres
--

SELECT pg_catalog.setval('sales.import_orders_order_id_seq', 2, true);


--
-- Name: import_orders import_orders_pkey; Type: CONSTRAINT; Schema: sales; Owner: postgres
--

ALTER TABLE ONLY sales.import_orders
    ADD CONSTRAINT import_orders_pkey PRIMARY KEY (order_id);


--
-- Name: import_orders_placed_on_idx; Type: INDEX; Schema: sales; Owner: postgres
--

CREATE INDEX import_orders_placed_on_idx ON sales.import_orders USING btree (placed_on);


--
-- Name: Import Notes Import Notes_order_id_fkey; Type: FK CONSTRAINT; Schema: public; Owner: postgres
--

ALTER TABLE ONLY public."Import Notes"
    ADD CONSTRAINT "Import Notes_order_id_fkey" FOREIGN KEY (order_id) REFERENCES sales.import_orders(order_id);


--
-- PostgreSQL database dump complete
--

\unrestrict scVL6n1W6wb2a0cXX5bg2bM56eRAb2xyCFunhE4MNhCC0ZWNJxB1qu7oEoeQHwd

