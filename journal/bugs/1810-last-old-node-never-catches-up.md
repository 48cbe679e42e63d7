# 1810. A partition's last node of 0.5.0 never catches up, and gets no spare

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** With two of three nodes upgraded, the third was away for longer than their history, and then stayed `recovering`.

**Cause.** An upgraded node gave an old one no image, since its files had a later format.

**Fix.** This release keeps format 5, so a node refuses a fetch only from a release below its partition's floor. An assertion there stops the build if the format is raised, since that would bring this bug back.

**Test.** `stuck/last-old-node-never-catches-up`, from 0.6.0.

**Cost.** None.
