# values-2, clients-13: `nullif` of a `char(n)` column fails with XX000

Found by two independent testers (models).

**Symptom.** `nullif(country, 'XX')` raised a `ClassCastException`, and so did `nullif` of two `char(n)[]` values.

**Cause.** A call is resolved again with the converted arguments. The first resolution made the literal a padded `bpchar`, and the second compared it as
trimmed text.

**Fix.** The comparison type of `nullif` is the same in both resolutions. **Test:** `single_values.slt`. **Cost:** none.
