//! Every target from fixed seeds, and a test for each bug that fuzzing has found.

mod seeds;
