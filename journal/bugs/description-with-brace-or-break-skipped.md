# description-with-brace-or-break-skipped

**Found by** a trial with files as other programs write them. A `flux` described as `in {mu}Jy` was saved as nJy.

**Cause.** A text with a brace or a line break was taken for a writer's own YAML or JSON, and skipped.

**Fix.** No text is skipped. YAML and JSON are walked, and each value is scanned with its key. It is part of [stated units](../stated-units.md).

**Tests.** `DefaultsTest`.
