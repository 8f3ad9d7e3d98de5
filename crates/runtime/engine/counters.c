/* Finds the files whose counters and generators the draft in place has moved on. The next call will get the same values from
   them. It serves messages, and picks queries to check: `repeats.rs` decides whether a call is refused.

   Whatever counts or generates changes a number that the top level left into another, where a cache mostly adds to what is there. */

static bool has_moved(JSContext *ctx, JSValueConst before, JSValueConst now) {
    bool are_numbers = (JS_IsNumber(before) && JS_IsNumber(now)) || (JS_IsBigInt(before) && JS_IsBigInt(now));
    return are_numbers && !JS_IsSameValue(ctx, before, now);
}

static bool has_moved_in_object(JSContext *ctx, struct Change *before, JSObject *object) {
    if (object->class_id == JS_CLASS_ARRAY && object->fast_array && before->fast_array) {
        for (uint32_t index = 0; index < min_uint32(object->u.array.count, before->body.array.count); index++) {
            if (has_moved(ctx, before->body.array.u.values[index], object->u.array.u.values[index]))
                return true;
        }
    }
    for (int index = 0; index < before->shape->prop_count; index++) {
        JSShapeProperty *key = &get_shape_prop(before->shape)[index], *present;
        JSProperty *now;
        if (key->flags & JS_PROP_TMASK || key->atom == JS_ATOM_NULL || key->atom == JS_ATOM_length ||
            key->atom == JS_ATOM_size || key->atom == JS_ATOM_lastIndex)
            continue;
        present = find_own_property(&now, object, key->atom);
        if (present && !(present->flags & JS_PROP_TMASK) && has_moved(ctx, before->properties[index].u.value, now->u.value))
            return true;
    }
    return false;
}

static bool moves_a_number(JSContext *ctx, struct Change *change) {
    switch (change->kind) {
    case OF_VARIABLE:
        return has_moved(ctx, change->value, *((JSVarRef *)change->target)->pvalue);
    case OF_PROPERTIES:
        return has_moved_in_object(ctx, change, change->target);
    case OF_BYTES:
        return change->owner && change->size && memcmp(change->target, change->other, change->size);
    default:
        return false;
    }
}

bool hence_has_counted(JSContext *ctx) {
    for (uint32_t index = 0; index < ctx->rt->extras.draft.count; index++) {
        if (moves_a_number(ctx, &ctx->rt->extras.draft.changes[index]))
            return true;
    }
    return false;
}

/* An array of their names, with repeats, or of all the files that made a change. */
JSValue hence_changing_files(JSContext *ctx, bool only_counting) {
    JSValue found = JS_NewArray(ctx);
    JSAtom last = JS_ATOM_NULL;
    for (uint32_t index = 0; index < ctx->rt->extras.draft.count && JS_IsObject(found); index++) {
        struct Change *change = &ctx->rt->extras.draft.changes[index];
        if (change->file != last && change->file != JS_ATOM_NULL && (!only_counting || moves_a_number(ctx, change)))
            add_fast_array_element(ctx, JS_VALUE_GET_OBJ(found), JS_AtomToString(ctx, last = change->file), 0);
    }
    return found;
}
