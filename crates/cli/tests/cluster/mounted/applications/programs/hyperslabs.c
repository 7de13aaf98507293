/* hyperslabs FILE: with parallel HDF5, ranks write uneven bands of rows of a plain and a chunked data set,
 * collectively and independently. Then they open the file again, and check bands of columns. */
#include "expect.h"

#include <hdf5.h>

enum { ROWS = 61, COLUMNS = 10007, SETS = 4 };

static const char *const NAMES[SETS] = {"plain, collective", "plain, independent", "chunked, collective", "chunked, independent"};
static const hsize_t SHAPE[2] = {ROWS, COLUMNS};
static double values[ROWS * COLUMNS];
static int rank, ranks;

struct band {
    hsize_t start[2], size[2];
};

static struct band own_band(int axis) {
    struct band band = {{0, 0}, {ROWS, COLUMNS}};
    band.start[axis] = SHAPE[axis] * rank * rank / (ranks * ranks);
    band.size[axis] = SHAPE[axis] * (rank + 1) * (rank + 1) / (ranks * ranks) - band.start[axis];
    return band;
}

static double value(int set, struct band band, hsize_t cell) {
    return 1e7 * (set + 1) + (band.start[0] + cell / band.size[1]) * COLUMNS + band.start[1] + cell % band.size[1];
}

static void transfer(hid_t data, int set, struct band band, int is_write) {
    hid_t in_file = H5Dget_space(data), in_memory = H5Screate_simple(2, band.size, NULL);
    hid_t how = H5Pcreate(H5P_DATASET_XFER);
    H5Sselect_hyperslab(in_file, H5S_SELECT_SET, band.start, NULL, band.size, NULL);
    H5Pset_dxpl_mpio(how, set % 2 ? H5FD_MPIO_INDEPENDENT : H5FD_MPIO_COLLECTIVE);
    EXPECT(is_write ? H5Dwrite(data, H5T_NATIVE_DOUBLE, in_memory, in_file, how, values) >= 0
                    : H5Dread(data, H5T_NATIVE_DOUBLE, in_memory, in_file, how, values) >= 0);
    EXPECT(H5Dclose(data) >= 0);
}

static void write_set(hid_t file, int set) {
    hid_t form = H5Pcreate(H5P_DATASET_CREATE), space = H5Screate_simple(2, SHAPE, NULL);
    if (set >= 2) H5Pset_chunk(form, 2, (hsize_t[]){10, 3000});
    struct band band = own_band(0);
    for (hsize_t cell = 0; cell < band.size[0] * band.size[1]; cell++) values[cell] = value(set, band, cell);
    transfer(H5Dcreate(file, NAMES[set], H5T_NATIVE_DOUBLE, space, H5P_DEFAULT, form, H5P_DEFAULT), set, band, 1);
}

static void check_set(hid_t file, int set) {
    struct band band = own_band(1);
    transfer(H5Dopen(file, NAMES[set], H5P_DEFAULT), set, band, 0);
    for (hsize_t cell = 0; cell < band.size[0] * band.size[1]; cell++) EXPECT(values[cell] == value(set, band, cell));
}

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);

    hid_t file = H5Fcreate(arguments[1], H5F_ACC_TRUNC, H5P_DEFAULT, access);
    for (int set = 0; set < SETS; set++) write_set(file, set);
    EXPECT(H5Fclose(file) >= 0);

    file = H5Fopen(arguments[1], H5F_ACC_RDONLY, access);
    for (int set = 0; set < SETS; set++) check_set(file, set);
    EXPECT(H5Fclose(file) >= 0);
    return MPI_Finalize();
}
