# Known holders

How a restart finds records that are not on their first seats. The measurements are still being made.
