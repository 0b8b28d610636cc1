# disks-5: a flipped bit in a spill file changed a result

Found by independent test, disks-5.

**Symptom.** A sort returned `qaid 300000` for `paid 300000`, without an error.

**Cause.** The blocks of a spill file had a length and no checksum.

**Fix.** Each block has a CRC-32C, combined with its position. A mismatch, or a length that no block of the file has, raises XX001.

**Test.** `SpillFileTest` flips every bit of a file.

**Cost.** Four bytes and two checksums for each block of about 32 KiB. Speed was not measured.
