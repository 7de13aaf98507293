/* strided FILE collective|independent: ranks interleave unaligned records through a file view, and then each
 * reads its neighbour's. Independent writes make ROMIO sieve, which loses data unless locks hold across mounts. */
#include "expect.h"

#include <mpi.h>

enum { RECORD = 47008, RECORDS = 60, HEADER = 13 };

static int ranks;

static MPI_Offset place(int owner, int record) {
    return HEADER + ((MPI_Offset)record * ranks + owner) * RECORD;
}

static void view(MPI_File file, int owner) {
    MPI_Datatype records;
    MPI_Type_vector(RECORDS, RECORD, ranks * RECORD, MPI_BYTE, &records);
    MPI_Type_commit(&records);
    MPI_File_set_view(file, place(owner, 0), MPI_BYTE, records, "native", MPI_INFO_NULL);
}

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    int rank, is_collective = strcmp(arguments[2], "collective") == 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    static unsigned char records[RECORDS][RECORD];
    for (int record = 0; record < RECORDS; record++)
        memcpy(records[record], pattern(place(rank, record), RECORD), RECORD);

    MPI_File file;
    MPI_File_open(MPI_COMM_WORLD, arguments[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    view(file, rank);
    (is_collective ? MPI_File_write_all : MPI_File_write)(file, records, sizeof records, MPI_BYTE, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);

    int neighbour = (rank + 1) % ranks;
    MPI_Offset size;
    MPI_File_get_size(file, &size);
    EXPECT(size == place(0, RECORDS));
    view(file, neighbour);
    (is_collective ? MPI_File_read_all : MPI_File_read)(file, records, sizeof records, MPI_BYTE, MPI_STATUS_IGNORE);
    for (int record = 0; record < RECORDS; record++)
        EXPECT(is_pattern(records[record], place(neighbour, record), RECORD));
    MPI_File_close(&file);
    return MPI_Finalize();
}
