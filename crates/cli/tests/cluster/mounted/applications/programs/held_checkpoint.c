/* Linked into the ocean model with --wrap=ncmpi_put_vara_all. The last variable of the checkpoint is not written while
 * the file $HOLD exists, so a test can be sure that its fault comes before the checkpoint ends. */
#include <pnetcdf.h>
#include <stdlib.h>
#include <unistd.h>

#include "ocean.h"

__typeof__(ncmpi_put_vara_all) __real_ncmpi_put_vara_all;

int __wrap_ncmpi_put_vara_all(int file, int variable, const MPI_Offset *start, const MPI_Offset *size,
                              const void *cells, MPI_Offset count, MPI_Datatype type) {
    while (variable == FIELDS - 1 && access(getenv("HOLD"), F_OK) == 0) usleep(10000);
    return __real_ncmpi_put_vara_all(file, variable, start, size, cells, count, type);
}
