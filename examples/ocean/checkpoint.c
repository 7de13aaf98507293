/* One netCDF file for all ranks, with a variable for each field. Nothing in it tells how many ranks wrote it. */
#include <pnetcdf.h>

#include "ocean.h"

static const char *const AXIS_NAMES[AXES] = {"z", "y", "x"};
static const char *const FIELD_NAMES[FIELDS] = {"u", "v", "temperature", "salinity"};

#define CHECK(call) \
    do { \
        int status = (call); \
        if (status != NC_NOERR) fail(path, ncmpi_strerror(status)); \
    } while (0)

/* A rank's part of a variable, in the file and in memory. */
struct part {
    MPI_Offset start[AXES], size[AXES];
    MPI_Datatype cells;
};

static struct part part_of(const struct box *box) {
    struct part part = {.cells = box_interior(box)};
    for (int axis = 0; axis < AXES; axis++) {
        part.start[axis] = box->start[axis];
        part.size[axis] = box->size[axis];
    }
    return part;
}

void checkpoint_write(const struct ocean *ocean, const char *path) {
    int file, axes[AXES], variables[FIELDS];
    CHECK(ncmpi_create(ocean->box.ranks, path, NC_CLOBBER | NC_64BIT_DATA, MPI_INFO_NULL, &file));
    CHECK(ncmpi_put_att_int(file, NC_GLOBAL, "step", NC_INT, 1, &ocean->step));
    for (int axis = 0; axis < AXES; axis++)
        CHECK(ncmpi_def_dim(file, AXIS_NAMES[axis], ocean->box.grid[axis], &axes[axis]));
    for (int field = 0; field < FIELDS; field++)
        CHECK(ncmpi_def_var(file, FIELD_NAMES[field], NC_DOUBLE, AXES, axes, &variables[field]));
    CHECK(ncmpi_enddef(file));

    struct part part = part_of(&ocean->box);
    for (int field = 0; field < FIELDS; field++)
        CHECK(ncmpi_put_vara_all(file, variables[field], part.start, part.size, ocean->field[field], 1, part.cells));
    MPI_Type_free(&part.cells);
    // Open MPI drops the errors of writes, so only a sync tells that one has failed.
    CHECK(ncmpi_sync(file));
    CHECK(ncmpi_close(file));
}

struct ocean checkpoint_read(const char *path) {
    int file, id, grid[AXES];
    CHECK(ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &file));
    for (int axis = 0; axis < AXES; axis++) {
        MPI_Offset cells;
        CHECK(ncmpi_inq_dimid(file, AXIS_NAMES[axis], &id));
        CHECK(ncmpi_inq_dimlen(file, id, &cells));
        grid[axis] = (int)cells;
    }
    struct ocean ocean = ocean_allocate(grid);
    CHECK(ncmpi_get_att_int(file, NC_GLOBAL, "step", &ocean.step));

    struct part part = part_of(&ocean.box);
    for (int field = 0; field < FIELDS; field++) {
        CHECK(ncmpi_inq_varid(file, FIELD_NAMES[field], &id));
        CHECK(ncmpi_get_vara_all(file, id, part.start, part.size, ocean.field[field], 1, part.cells));
    }
    MPI_Type_free(&part.cells);
    CHECK(ncmpi_close(file));
    return ocean;
}
