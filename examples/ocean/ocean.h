/* A small ocean model: currents that carry heat and salt around a periodic box. Its physics is a toy, but it
 * decomposes its grid, and writes and reads its checkpoints, as real models do. */
#ifndef OCEAN_H
#define OCEAN_H

#include <mpi.h>
#include <stddef.h>

enum { Z, Y, X, AXES };
enum { U, V, TEMPERATURE, SALINITY, FIELDS };

/* This rank's box of the grid. In memory it has a halo, one cell deep, on every side. */
struct box {
    MPI_Comm ranks;
    int rank;
    int grid[AXES];
    int start[AXES];
    int size[AXES];
};

struct ocean {
    struct box box;
    int step;
    double *field[FIELDS];
};

/* box.c */
struct box box_decompose(const int grid[AXES]);
size_t box_cells(const struct box *box);
size_t box_index(const struct box *box, int z, int y, int x);
MPI_Datatype box_interior(const struct box *box);
void box_exchange_halo(const struct box *box, double *field);

/* physics.c */
struct ocean ocean_allocate(const int grid[AXES]);
void ocean_stir(struct ocean *ocean);
void ocean_advance(struct ocean *ocean);

/* checkpoint.c */
void checkpoint_write(const struct ocean *ocean, const char *path);
struct ocean checkpoint_read(const char *path);

/* main.c */
_Noreturn void fail(const char *what, const char *why);

#endif
