# Matching in year ten

The measurements follow in the next commit.
