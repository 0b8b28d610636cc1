# An old snapshot costs disk, and is ended before the disk is full
