# Catching an operator's mistakes with domains and addresses

## The problem

An outside review made three ordinary mistakes, and none was noticed.

- Twelve servers on four machines formatted as 8+2, because each server was its own failure domain. Stopping one machine
  stopped 11 groups of 12.
- A `--domain` that was given later was ignored if it put two members of a group in one domain, which is exactly when it matters.
- A copied directory, or a copied `--advertise`, made two processes displace each other at every heartbeat: 726 rebuilds in 80 s.

## Domains

The default domain is now the advertised host, and the service always accepts the domain that a server reports. That deleted
the special case in registration, and broke the invariant that a group's members are in distinct domains. The options:

| option | why not, or why |
|---|---|
| Refuse a server whose new domain clashes | The truth is that the domain is shared. Refusing hides it and takes a server away as well. |
| Accept, and keep "distinct" as the rule for every new member | With too few domains no lost server could ever be replaced, so correcting a label would make the cluster less safe. |
| **Accept, and never raise the most members that a group has in one domain** | For a group in distinct domains this is the old rule. For a crowded one it still allows a rebuild. |

Rebalancing first moves members out of a group's most crowded domain, and then levels the load as before. A property test forms
groups of 10 with no domains, assigns 3 to 13 racks, and finds that every group ends with the least crowding that is possible.

## Copies and addresses

A heartbeat proves that a server can call out. It says nothing of who answers at the server's address. So somebody asks there.

- **Only the leader asks.** That misses metadata nodes, which do not register, and clusters that are not formatted yet. It also comes
  after the copy's voter has started.
- **Only the node asks, before it listens.** That misses an original that is frozen at that moment, and cannot show that others reach it.
- **Both,** with one question (`Identify`), is what we kept. Each process has a random id, because a cloned machine has the same node id
  *and* the same address as its original.

A node that the leader finds to be a copy exits. If it kept trying, it would take over, with its old disk, the next time that the other restarted.
An unreachable node keeps trying, since DNS and firewalls get fixed without it.

A firewall that is raised later is found for nothing: members already note which peers did not answer them, and now report it.
