/* fills FILE FORMAT: ranks write parts of two variables, whose rows alternate in the file where the format allows it.
 * With "pnetcdf" and "hdf5", fill values are on, so some ranks write them where other ranks then write data. With "mpiio",
 * ROMIO reads the gaps between its pieces and writes them back. All writes are small, and nothing is synced before the end. */
#include "expect.h"

#include <hdf5.h>
#include <pnetcdf.h>
#include <string.h>

enum { ROWS = 15, WIDTH = 257, GAP = 3, VARIABLES = 2 };

static const char *const NAMES[VARIABLES] = {"a", "b"};
static const int FILL = -7;
static int values[ROWS * WIDTH];
static int rank, ranks;

static void compute(int variable) {
    for (int cell = 0; cell < ROWS * WIDTH; cell++) values[cell] = 1000000 * (variable + 1) + 10000 * rank + cell;
}

/* Each rank writes columns that are far from those that it would fill. */
static int first_column(void) { return (ranks - 1 - rank) * (WIDTH + GAP); }

static void with_mpiio(const char *path) {
    MPI_File file;
    MPI_Datatype rows;
    EXPECT(MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file) == MPI_SUCCESS);
    MPI_Type_vector(ROWS, WIDTH, VARIABLES * ranks * WIDTH, MPI_INT, &rows);
    MPI_Type_commit(&rows);
    for (int variable = 0; variable < VARIABLES; variable++) {
        compute(variable);
        MPI_File_set_view(file, (variable * ranks + rank) * WIDTH * sizeof(int), MPI_INT, rows, "native", MPI_INFO_NULL);
        EXPECT(MPI_File_write_all(file, values, ROWS * WIDTH, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    }
    EXPECT(MPI_File_close(&file) == MPI_SUCCESS);
}

static void with_pnetcdf(const char *path) {
    int file, axes[2], variables[VARIABLES];
    EXPECT(ncmpi_create(MPI_COMM_WORLD, path, NC_CLOBBER | NC_64BIT_DATA, MPI_INFO_NULL, &file) == NC_NOERR);
    EXPECT(ncmpi_set_fill(file, NC_FILL, NULL) == NC_NOERR);
    ncmpi_def_dim(file, "row", NC_UNLIMITED, &axes[0]);
    ncmpi_def_dim(file, "column", ranks * (WIDTH + GAP), &axes[1]);
    for (int variable = 0; variable < VARIABLES; variable++) {
        EXPECT(ncmpi_def_var(file, NAMES[variable], NC_INT, 2, axes, &variables[variable]) == NC_NOERR);
        EXPECT(ncmpi_def_var_fill(file, variables[variable], 0, &FILL) == NC_NOERR);
    }
    EXPECT(ncmpi_enddef(file) == NC_NOERR);
    for (int variable = 0; variable < VARIABLES; variable++) {
        for (int row = 0; row < ROWS; row++) EXPECT(ncmpi_fill_var_rec(file, variables[variable], row) == NC_NOERR);
        MPI_Barrier(MPI_COMM_WORLD);
        compute(variable);
        MPI_Offset start[2] = {0, first_column()}, size[2] = {ROWS, WIDTH};
        EXPECT(ncmpi_put_vara_int_all(file, variables[variable], start, size, values) == NC_NOERR);
    }
    EXPECT(ncmpi_close(file) == NC_NOERR);
}

static void with_hdf5(const char *path) {
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_FILE_CREATE);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5Pset_obj_track_times(creation, 0);
    hid_t file = H5Fcreate(path, H5F_ACC_TRUNC, creation, access);
    for (int variable = 0; variable < VARIABLES; variable++) {
        hid_t form = H5Pcreate(H5P_DATASET_CREATE), how = H5Pcreate(H5P_DATASET_XFER);
        hsize_t shape[2] = {ROWS, ranks * (WIDTH + GAP)}, start[2] = {0, first_column()}, size[2] = {ROWS, WIDTH};
        hid_t in_file = H5Screate_simple(2, shape, NULL), in_memory = H5Screate_simple(2, size, NULL);
        H5Pset_obj_track_times(form, 0);
        H5Pset_fill_value(form, H5T_NATIVE_INT, &FILL);
        H5Pset_fill_time(form, H5D_FILL_TIME_ALLOC);
        if (variable) H5Pset_chunk(form, 2, (hsize_t[]){4, 300});
        hid_t data = H5Dcreate(file, NAMES[variable], H5T_NATIVE_INT, in_file, H5P_DEFAULT, form, H5P_DEFAULT);
        MPI_Barrier(MPI_COMM_WORLD);
        compute(variable);
        H5Sselect_hyperslab(in_file, H5S_SELECT_SET, start, NULL, size, NULL);
        H5Pset_dxpl_mpio(how, H5FD_MPIO_COLLECTIVE);
        EXPECT(H5Dwrite(data, H5T_NATIVE_INT, in_memory, in_file, how, values) >= 0 && H5Dclose(data) >= 0);
    }
    EXPECT(H5Fclose(file) >= 0);
}

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    if (!strcmp(arguments[2], "mpiio")) with_mpiio(arguments[1]);
    if (!strcmp(arguments[2], "pnetcdf")) with_pnetcdf(arguments[1]);
    if (!strcmp(arguments[2], "hdf5")) with_hdf5(arguments[1]);
    return MPI_Finalize();
}
