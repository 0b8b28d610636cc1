package dev.convoy.bench.freight;

/** A part of the load that each of its connections sends without a pause. */
enum SaturatedLoad {
  CHANGES,
  PORTAL,
  TEMPLATES
}
