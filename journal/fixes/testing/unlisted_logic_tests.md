# Twelve regression tests did not run

`SqlLogicTest` had a list of its files, and twelve that came with fixes were not in it. They had been run only by hand. An independent tester (a model) showed that
`implicit_grouping_keys.slt` failed on real nodes while the class passed. It now runs every file of the directory.
