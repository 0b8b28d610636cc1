SELECT pg_catalog.set_config('search_path', '', false);
CREATE VIEW public.dump_counts AS
SELECT
    NULL::integer AS id,
    NULL::text COLLATE pg_catalog."C" AS label,
    NULL::bigint AS count;
CREATE TABLE public.dump_empty (
);
CREATE TABLE public.dump_items (
    twice integer GENERATED ALWAYS AS ((id * 2)) STORED,
    id integer NOT NULL,
    label text DEFAULT 'AUTO GENERATED VALUE'::text NOT NULL COLLATE pg_catalog."C",
    thrice integer GENERATED ALWAYS AS ((id * 3)) STORED,
    flags bit(3)
);
CREATE TABLE public.dump_parent (
    a integer,
    b integer
)
PARTITION BY RANGE (a);
CREATE TABLE public.dump_partition (
    b integer,
    a integer
);
ALTER TABLE ONLY public.dump_parent ATTACH PARTITION public.dump_partition FOR VALUES FROM (0) TO (10);
INSERT INTO public.dump_empty DEFAULT VALUES;
INSERT INTO public.dump_items VALUES (DEFAULT, 1, 'x, DEFAULT', DEFAULT, B'101') ON CONFLICT DO NOTHING;
INSERT INTO public.dump_partition VALUES (2, 1) ON CONFLICT DO NOTHING;
ALTER TABLE ONLY public.dump_items
    ADD CONSTRAINT dump_items_pkey PRIMARY KEY (id);
CREATE OR REPLACE VIEW public.dump_counts AS
 SELECT dump_items.id,
    dump_items.label,
    count(*) AS count
   FROM public.dump_items
  GROUP BY dump_items.id;
