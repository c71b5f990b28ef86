# bridge-1608: a withdrawn password still gets an empty instant template

- **State:** Open.
- **Found by:** the author of [bridge-1100](bridge-1100-templates-for-anyone.md), by reading.
- **How it shows:** The bridge remembers that a node has given this caller a template, until one of its template calls reaches a node again. The template has no transaction.
- **Fixes weighed:** None. It must be mended before instant templates are filled.
- **Test:** None yet.
