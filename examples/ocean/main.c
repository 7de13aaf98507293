/* Starts from eddies on a new grid, or from a checkpoint; takes some steps; and writes a checkpoint.
 *
 *   make
 *   mpirun -n 8 stripeline run -- ./ocean 301x203x37 10 /mnt/scratch/10.nc
 *   mpirun -n 5 stripeline run -- ./ocean /mnt/scratch/10.nc 10 /mnt/scratch/20.nc
 *   mpirun -n 1 ./ocean 301x203x37 20 /tmp/20.nc && cmp /tmp/20.nc /mnt/scratch/20.nc
 */
#include <stdio.h>
#include <stdlib.h>

#include "ocean.h"

void fail(const char *what, const char *why) {
    fprintf(stderr, "ocean: %s: %s\n", what, why);
    MPI_Abort(MPI_COMM_WORLD, 1);
    abort();
}

static struct ocean begin(const char *origin) {
    int grid[AXES];
    char more;
    if (sscanf(origin, "%dx%dx%d%c", &grid[X], &grid[Y], &grid[Z], &more) != AXES) return checkpoint_read(origin);
    struct ocean ocean = ocean_allocate(grid);
    ocean_stir(&ocean);
    return ocean;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int steps;
    if (argc != 4 || sscanf(argv[2], "%d", &steps) != 1) fail("usage", "ocean NXxNYxNZ|OLD.nc STEPS NEW.nc");

    struct ocean ocean = begin(argv[1]);
    while (steps-- > 0) ocean_advance(&ocean);

    MPI_Barrier(MPI_COMM_WORLD);
    double began = MPI_Wtime();
    checkpoint_write(&ocean, argv[3]);
    MPI_Barrier(MPI_COMM_WORLD);
    if (ocean.box.rank == 0) printf("step %d: wrote %s in %.2f s\n", ocean.step, argv[3], MPI_Wtime() - began);
    return MPI_Finalize();
}
