/* Cuts the grid into uneven boxes, one for each rank, and fills their halos. */
#include "ocean.h"

/* Where the nth of several parts of an axis starts. They widen along it, so no slab is aligned to anything. */
static int edge(int cells, int nth, int parts) {
    long spare = cells - parts;
    return nth + (int)(spare * nth * (nth + 3 * parts) / (4L * parts * parts));
}

struct box box_decompose(const int grid[AXES]) {
    struct box box;
    int count, parts[AXES] = {0}, place[AXES];
    MPI_Comm_size(MPI_COMM_WORLD, &count);
    MPI_Dims_create(count, AXES, parts);
    /* The axis that is contiguous in the file is cut most, which is the hard case for I/O. */
    int most = parts[Z];
    parts[Z] = parts[X];
    parts[X] = most;
    MPI_Cart_create(MPI_COMM_WORLD, AXES, parts, (int[]){1, 1, 1}, 0, &box.ranks);
    MPI_Comm_rank(box.ranks, &box.rank);
    MPI_Cart_coords(box.ranks, box.rank, AXES, place);
    for (int axis = 0; axis < AXES; axis++) {
        if (grid[axis] < parts[axis]) fail("the grid", "too small for so many ranks");
        box.grid[axis] = grid[axis];
        box.start[axis] = edge(grid[axis], place[axis], parts[axis]);
        box.size[axis] = edge(grid[axis], place[axis] + 1, parts[axis]) - box.start[axis];
    }
    return box;
}

size_t box_cells(const struct box *box) {
    return (size_t)(box->size[Z] + 2) * (box->size[Y] + 2) * (box->size[X] + 2);
}

/* The halo is at -1 and at the size. */
size_t box_index(const struct box *box, int z, int y, int x) {
    return ((size_t)(z + 1) * (box->size[Y] + 2) + (y + 1)) * (box->size[X] + 2) + (x + 1);
}

/* The cells from `from` on, `depth` deep along one axis and as wide as the box along the others. */
static MPI_Datatype layers(const struct box *box, int axis, int from, int depth) {
    int whole[AXES], size[AXES], start[AXES];
    for (int each = 0; each < AXES; each++) {
        whole[each] = box->size[each] + 2;
        size[each] = each == axis ? depth : box->size[each];
        start[each] = each == axis ? from + 1 : 1;
    }
    MPI_Datatype type;
    MPI_Type_create_subarray(AXES, whole, size, start, MPI_ORDER_C, MPI_DOUBLE, &type);
    MPI_Type_commit(&type);
    return type;
}

MPI_Datatype box_interior(const struct box *box) {
    return layers(box, Z, 0, box->size[Z]);
}

static void pass_face(const struct box *box, double *field, int axis, int direction) {
    int from, to, last = box->size[axis] - 1;
    MPI_Cart_shift(box->ranks, axis, direction, &from, &to);
    MPI_Datatype face = layers(box, axis, direction > 0 ? last : 0, 1);
    MPI_Datatype halo = layers(box, axis, direction > 0 ? -1 : last + 1, 1);
    MPI_Sendrecv(field, 1, face, to, 0, field, 1, halo, from, 0, box->ranks, MPI_STATUS_IGNORE);
    MPI_Type_free(&face);
    MPI_Type_free(&halo);
}

void box_exchange_halo(const struct box *box, double *field) {
    for (int axis = 0; axis < AXES; axis++) {
        pass_face(box, field, axis, +1);
        pass_face(box, field, axis, -1);
    }
}
