/* The model itself. A cell's next value is one fixed expression of its neighbours' values, with no sums over
 * ranks, so every decomposition gives the same bits. */
#include <math.h>
#include <stdlib.h>

#include "ocean.h"

static const double TIME_STEP = 0.1, MIXING = 0.5, CORIOLIS = 0.05, BUOYANCY = 0.01;

#define EACH_CELL(box, z, y, x) \
    for (int z = 0; z < (box)->size[Z]; z++) \
        for (int y = 0; y < (box)->size[Y]; y++) \
            for (int x = 0; x < (box)->size[X]; x++)

struct ocean ocean_allocate(const int grid[AXES]) {
    struct ocean ocean = {.box = box_decompose(grid)};
    for (int field = 0; field < FIELDS; field++) {
        ocean.field[field] = calloc(box_cells(&ocean.box), sizeof(double));
        if (!ocean.field[field]) fail("the grid", "too large for memory");
    }
    return ocean;
}

/* Eddies, in water that is warm above and salty below. */
void ocean_stir(struct ocean *ocean) {
    const struct box *box = &ocean->box;
    EACH_CELL(box, z, y, x) {
        double depth = (double)(box->start[Z] + z) / box->grid[Z];
        double north = 2 * M_PI * (box->start[Y] + y) / box->grid[Y];
        double east = 2 * M_PI * (box->start[X] + x) / box->grid[X];
        size_t cell = box_index(box, z, y, x);
        ocean->field[U][cell] = (1 - depth) * sin(east) * cos(north);
        ocean->field[V][cell] = (depth - 1) * cos(east) * sin(north);
        ocean->field[TEMPERATURE][cell] = 20 - 16 * depth + 3 * cos(north) + sin(3 * east);
        ocean->field[SALINITY][cell] = 34 + depth + 0.3 * sin(2 * north + east);
    }
}

/* How fast a field changes in one cell. */
static double tendency(const struct ocean *ocean, int field, size_t cell) {
    ptrdiff_t row = ocean->box.size[X] + 2, level = row * (ocean->box.size[Y] + 2);
    const double *at = &ocean->field[field][cell], *heat = &ocean->field[TEMPERATURE][cell];
    double u = ocean->field[U][cell], v = ocean->field[V][cell];
    double carried = (u * (at[1] - at[-1]) + v * (at[row] - at[-row])) / 2;
    double mixed = at[1] + at[-1] + at[row] + at[-row] + at[level] + at[-level] - 6 * at[0];
    double forced = field == U   ? CORIOLIS * v + BUOYANCY * (heat[1] - heat[-1])
                    : field == V ? -CORIOLIS * u + BUOYANCY * (heat[row] - heat[-row])
                                 : 0;
    return MIXING * mixed - carried + forced;
}

void ocean_advance(struct ocean *ocean) {
    const struct box *box = &ocean->box;
    double *next[FIELDS];
    for (int field = 0; field < FIELDS; field++) box_exchange_halo(box, ocean->field[field]);
    for (int field = 0; field < FIELDS; field++) {
        next[field] = calloc(box_cells(box), sizeof(double));
        if (!next[field]) fail("the grid", "too large for memory");
        EACH_CELL(box, z, y, x) {
            size_t cell = box_index(box, z, y, x);
            next[field][cell] = ocean->field[field][cell] + TIME_STEP * tendency(ocean, field, cell);
        }
    }
    for (int field = 0; field < FIELDS; field++) {
        free(ocean->field[field]);
        ocean->field[field] = next[field];
    }
    ocean->step++;
}
