# The installed documents had broken links

- **Found by:** A reading of the installed pages.
- **Symptom:** 31 relative links led to no file, among them those to the known issues and to the upgrade steps.
- **Cause:** The packages had only `docs/` and the traces' README, which link to the rest of the source tree.
- **Fix:** `packaging/install_documents.cmake` also installs the README and the changelog, and adapts the links. A link to a file
  that is not installed there becomes that file's path in the source tree. Each page keeps its installed path.
- **Cost:** 20 KB in `vuora-gateway`.
- **Test:** `test_relative_links_of_the_documents_lead_to_installed_files` in `tests/process/test_packages.py`.
- **Rejected:** Installing every linked file. The journal links to more of itself and of the source, which no operator needs.
