# Needs MPI and PnetCDF. On Debian: apt install libopenmpi-dev libpnetcdf-dev
OUT ?= ocean

# A fused multiply-add in some loops and not in others would make the bits depend on the decomposition.
$(OUT): main.c box.c physics.c checkpoint.c ocean.h
	mpicc -O2 -Wall -Wextra -ffp-contract=off -o $@ $(filter %.c,$^) -lpnetcdf -lm
