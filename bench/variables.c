/* A checkpoint as models write it: many 3-D variables in one netCDF file, with an uneven box of each on each rank,
 * through collective PnetCDF. The ranks then read it back in other boxes, and check every value.
 *
 *   mpicc -O2 -o variables variables.c -lpnetcdf -lm
 *   mpirun -n 64 --mca io romio321 [stripeline run --] ./variables --mounts A,B,...
 *
 * It prints one line of JSON, and exits with 1 if anything was wrong. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <getopt.h>
#include <math.h>
#include <pnetcdf.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static const char USAGE[] =
    "usage: variables --mounts A,B,... [options]\n"
    "  --mounts A,B,...  rank r uses mount r mod C, and the first C ranks are ROMIO's aggregators\n"
    "  --netns PREFIX    rank r enters the network namespace PREFIX<r mod C>, once MPI has started\n"
    "  --mib N           the size of all the variables together (default 2048)\n"
    "  --buffer BYTES    ROMIO's cb_buffer_size (default: its own, 16 MiB)\n"
    "  --one-by-one      a collective call for each variable, and not one wait for all of them\n";

enum { AXES = 3, VARIABLES = 30, LEVELS = 50, MAX_MOUNTS = 4096 };

static struct {
    char *mounts[MAX_MOUNTS], *netns, *buffer;
    int mount_count, mib, one_by_one;
} options = {.mib = 2048};

static int rank, ranks;
static MPI_Offset grid[AXES];

/* One rank's part of every variable. */
struct box {
    MPI_Offset start[AXES], size[AXES];
    size_t cells;
    double *values;
};

static void require(int condition, const char *complaint) {
    if (condition) return;
    fprintf(stderr, "rank %d: %s\n", rank, complaint);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static void check(int status) {
    require(status == NC_NOERR, ncmpi_strerror(status));
}

static void parse(int count, char **arguments) {
    static const struct option known[] = {{"mounts", 1, 0, 'm'}, {"netns", 1, 0, 'n'},      {"mib", 1, 0, 's'},
                                          {"buffer", 1, 0, 'b'}, {"one-by-one", 0, 0, 'o'}, {0}};
    for (int option; (option = getopt_long(count, arguments, "", known, NULL)) != -1;) {
        require(option != '?', USAGE);
        if (option == 'n') options.netns = optarg;
        if (option == 's') options.mib = atoi(optarg);
        if (option == 'b') options.buffer = optarg;
        if (option == 'o') options.one_by_one = 1;
        while (option == 'm' && optarg && options.mount_count < MAX_MOUNTS)
            options.mounts[options.mount_count++] = strsep(&optarg, ",");
    }
    require(options.mount_count > 0 && options.mib > 0, USAGE);
}

/* MPI starts up over loopback, so a rank cannot be born in there. */
static void enter_namespace(void) {
    char path[4096];
    snprintf(path, sizeof path, "/run/netns/%s%d", options.netns, rank % options.mount_count);
    require(setns(open(path, O_RDONLY), CLONE_NEWNET) == 0, "cannot enter the network namespace");
}

/* Where the nth of several parts of an axis starts. The last is about half as wide again as the first. */
static MPI_Offset edge(MPI_Offset cells, int nth, int parts) {
    return cells * nth * (nth + 3 * parts) / (4 * parts * parts);
}

/* Cuts the grid along its last `cut` axes. */
static struct box own_box(int cut) {
    struct box box = {.cells = 1};
    int parts[AXES] = {cut < AXES}, place = rank;
    MPI_Dims_create(ranks, AXES, parts);
    for (int axis = AXES - 1; axis >= 0; place /= parts[axis--]) {
        box.start[axis] = edge(grid[axis], place % parts[axis], parts[axis]);
        box.size[axis] = edge(grid[axis], place % parts[axis] + 1, parts[axis]) - box.start[axis];
        box.cells *= box.size[axis];
    }
    box.values = calloc(VARIABLES * box.cells + 1, sizeof(double));
    require(box.values != NULL, "out of memory");
    return box;
}

/* Gives each value of a box its number in the whole file. Returns how many had another. */
static long renumber(const struct box *box) {
    long changed = 0;
    double *value = box->values;
    for (MPI_Offset variable = 0; variable < VARIABLES; variable++)
        for (MPI_Offset z = box->start[0]; z < box->start[0] + box->size[0]; z++)
            for (MPI_Offset y = box->start[1]; y < box->start[1] + box->size[1]; y++)
                for (MPI_Offset x = box->start[2]; x < box->start[2] + box->size[2]; x++) {
                    double number = 1 + ((variable * grid[0] + z) * grid[1] + y) * grid[2] + x;
                    changed += *value != number;
                    *value++ = number;
                }
    return changed;
}

static MPI_Info hints(void) {
    char aggregators[16];
    snprintf(aggregators, sizeof aggregators, "%d", options.mount_count);
    MPI_Info info;
    MPI_Info_create(&info);
    MPI_Info_set(info, "cb_config_list", "*:*");
    MPI_Info_set(info, "cb_nodes", aggregators);
    if (options.buffer) MPI_Info_set(info, "cb_buffer_size", options.buffer);
    return info;
}

static void define_variables(int file) {
    int axes[AXES], id;
    for (int axis = 0; axis < AXES; axis++) check(ncmpi_def_dim(file, (char[]){"zyx"[axis], 0}, grid[axis], &axes[axis]));
    for (int variable = 0; variable < VARIABLES; variable++) {
        char name[16];
        snprintf(name, sizeof name, "field%d", variable);
        check(ncmpi_def_var(file, name, NC_DOUBLE, AXES, axes, &id));
    }
    check(ncmpi_enddef(file));
}

static void write_file(const char *path, const struct box *box) {
    int file;
    check(ncmpi_create(MPI_COMM_WORLD, path, NC_NOCLOBBER | NC_64BIT_DATA, hints(), &file));
    define_variables(file);
    for (int variable = 0; variable < VARIABLES; variable++) {
        double *values = box->values + variable * box->cells;
        check(options.one_by_one ? ncmpi_put_vara_double_all(file, variable, box->start, box->size, values)
                                 : ncmpi_iput_vara_double(file, variable, box->start, box->size, values, NULL));
    }
    check(ncmpi_wait_all(file, NC_REQ_ALL, NULL, NULL));
    check(ncmpi_sync(file));
    check(ncmpi_close(file));
}

static void read_file(const char *path, const struct box *box) {
    int file;
    check(ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, hints(), &file));
    for (int variable = 0; variable < VARIABLES; variable++) {
        double *values = box->values + variable * box->cells;
        check(options.one_by_one ? ncmpi_get_vara_double_all(file, variable, box->start, box->size, values)
                                 : ncmpi_iget_vara_double(file, variable, box->start, box->size, values, NULL));
    }
    check(ncmpi_wait_all(file, NC_REQ_ALL, NULL, NULL));
    check(ncmpi_close(file));
}

/* From the first open to the last close. */
static double timed(void (*phase)(const char *, const struct box *), const char *path, const struct box *box) {
    MPI_Barrier(MPI_COMM_WORLD);
    double began = MPI_Wtime();
    phase(path, box);
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Wtime() - began;
}

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    parse(count, arguments);
    if (options.netns) enter_namespace();
    require(chdir(options.mounts[rank % options.mount_count]) == 0, "cannot enter the mount");

    double level = options.mib * 1048576.0 / sizeof(double) / VARIABLES / LEVELS;
    grid[0] = LEVELS, grid[1] = (MPI_Offset)sqrt(level / 2) | 1, grid[2] = ceil(level / grid[1]);
    double mib = VARIABLES * grid[0] * grid[1] * grid[2] * sizeof(double) / 1048576.0;
    char path[64];
    snprintf(path, sizeof path, "variables.%d.nc", getpid());
    MPI_Bcast(path, sizeof path, MPI_CHAR, 0, MPI_COMM_WORLD);

    struct box box = own_box(2);
    renumber(&box);
    double writing = timed(write_file, path, &box);
    free(box.values);
    box = own_box(3);
    double reading = timed(read_file, path, &box);
    long wrong = renumber(&box);
    MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);

    if (rank == 0) {
        printf("{\"mib\":%.1f,\"write_s\":%.3f,\"write_mib_s\":%.1f,\"read_mib_s\":%.1f,\"wrong_values\":%ld}\n", mib,
               writing, mib / writing, mib / reading, wrong);
        unlink(path);
    }
    MPI_Finalize();
    return wrong != 0;
}
