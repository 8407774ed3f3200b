# Renewed certificates lost the load balancer's name

**Found by** an independent test of the operator's tools, by reading. A test then reproduced it.

**Symptom.** After the documented renewal, the certificates lacked the names of the first run's `--name`, which `verify-full` clients need. The steps to add or replace a node had the same gap.

**Cause.** The names were stored only in the certificates, which a renewal deletes.

**Fix.** `create-certificates` stores them in `extra-names.txt`, uses that file when `--name` is absent, and prints each new certificate's names.
A directory from an earlier release has no such file, so the upgrade's steps say to pass the names once more.

**Test.** `OperatorMistakesTest.renewedCertificateKeepsTheLoadBalancersName`.
