/* Finds the files whose counters and generators the draft in place has moved on. The next call will get the same values from
   them. It serves messages, and picks queries to check: `repeats.rs` decides whether a call is refused.

   Whatever counts or generates changes a number that the top level left into another, where a cache mostly adds to what is there. */

/* Such a string counts as a number. */
static bool has_digit(JSValueConst value) {
    JSString *text = JS_VALUE_GET_TAG(value) == JS_TAG_STRING ? JS_VALUE_GET_STRING(value) : NULL;
    for (uint32_t index = 0; text && index < text->len; index++) {
        if (is_digit(string_get(text, index)))
            return true;
    }
    return false;
}

static bool has_moved(JSContext *ctx, JSValueConst before, JSValueConst now) {
    bool are_numbers = (JS_IsNumber(before) && JS_IsNumber(now)) || (JS_IsBigInt(before) && JS_IsBigInt(now));
    bool are_strings = JS_IsString(before) && JS_IsString(now) && has_digit(before);
    return (are_numbers || are_strings) && !JS_IsSameValue(ctx, before, now);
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

/* Where a pattern's next search begins is nobody's id. */
static bool is_of_pattern(struct Change *change) {
    return change->kind == OF_PROPERTIES && ((JSObject *)change->target)->class_id == JS_CLASS_REGEXP;
}

bool hence_has_only_searched(JSContext *ctx) {
    for (uint32_t index = 0; index < ctx->rt->extras.draft.count; index++) {
        if (!is_of_pattern(&ctx->rt->extras.draft.changes[index]))
            return false;
    }
    return true;
}

/* Undoes all of a draft but the variables and plain objects in which it moved a number on. It must not be in place. */
void hence_keep_counters(JSContext *ctx, struct Draft *draft) {
    struct Change *changes = draft->changes, *end = changes + draft->count;
    hence_switch_drafts(ctx, draft);
    for (struct Change *change = changes; change < end; change++) {
        bool is_plain = change->kind == OF_PROPERTIES && ((JSObject *)change->target)->class_id == JS_CLASS_OBJECT;
        change->is_counter = (is_plain || change->kind == OF_VARIABLE) && moves_a_number(ctx, change);
    }
    hence_switch_drafts(ctx, draft);
    draft->count = 0;
    for (struct Change *change = changes; change < end; change++) {
        if (change->is_counter)
            changes[draft->count++] = *change;
        else
            free_copy(ctx->rt, change);
    }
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
