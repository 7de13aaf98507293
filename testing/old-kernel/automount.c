// automount DIRECTORY COMMAND...: does what systemd does for x-systemd.automount.
//
// It puts an autofs trigger on DIRECTORY, has a process of another session touch that, and then runs COMMAND in its own
// process group. Until it reports the outcome, autofs blocks every process outside that group.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/auto_fs.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/vfs.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char **words) {
    int requests[2], status;
    char options[100];
    union autofs_v5_packet_union request;

    setsid();
    if (count < 3 || pipe2(requests, O_DIRECT | O_CLOEXEC)) return 2;
    sprintf(options, "fd=%d,pgrp=%d,minproto=5,maxproto=5,direct", requests[1], getpgrp());
    if (mount("trigger", words[1], "autofs", 0, options)) {
        perror("autofs");
        return 2;
    }
    int control = open(words[1], O_RDONLY | O_CLOEXEC);

    if (!fork()) {
        struct statfs room;
        setsid();
        return statfs(words[1], &room);
    }
    if (read(requests[0], &request, sizeof request) <= 0) return 2;

    pid_t helper = fork();
    if (!helper) return execvp(words[2], words + 2);
    waitpid(helper, &status, 0);
    ioctl(control, status ? AUTOFS_IOC_FAIL : AUTOFS_IOC_READY, request.v5_packet.wait_queue_token);
    return status != 0;
}
