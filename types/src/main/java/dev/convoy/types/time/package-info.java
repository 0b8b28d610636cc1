/** Calendar, time zone and interval arithmetic on the stored forms of dates and timestamps. */
package dev.convoy.types.time;
