# The Kubernetes recipe assumed what Kubernetes does not do

**An update could halt the chain, a disk's replacement kept the old disk, and a halt cut clients off.** The file and its recipe are corrected. No cluster has run either version.

**How it showed.** A review compared the file with Kubernetes' documentation and issues.

**Cause.** With `Parallel`, a rolling update does not wait for unready pods of lower numbers. A claim is deleted only once no pod uses it, and a deleted pod is back at once.
A Service sends nothing to unready pods. And before 1.32, `fsGroup` may not apply to `ReadWriteOncePod`.

**Fix.** Pods are updated on deletion, each after `safe-to-stop`. The claim goes before the pod. The clients' Service includes unready pods, and the claims are `ReadWriteOnce`.
The costs: an update takes a command for each pod, and a client may meet a pod that refuses and have to try again.

**Test.** `kubernetes_neither_stops_pods_by_itself_nor_hides_unready_ones_from_clients` reads the file, which is all that can be done without a cluster.
